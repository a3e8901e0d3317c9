use clap::ValueEnum;
use jesper_model::check_model;
use jesper_model::retirements::{Config, Mutation};

const LAYOUTS: [[u8; 6]; 3] = [[0, 1, 2, 3, 4, 5], [0, 0, 1, 1, 2, 3], [0, 0, 0, 1, 2, 3]];

#[test]
fn retired_nodes_of_two_labs_never_renew_their_leases() {
    for labs in LAYOUTS {
        let outcome = check_model(Config { labs, mutation: None }, false);
        println!("{labs:?}: {} states", outcome.state_count);
        assert_eq!((outcome.violation, outcome.has_coverage), (None, true), "{labs:?}");
    }
}

#[test]
fn each_mutation_lets_retired_nodes_of_two_labs_renew_their_leases() {
    for &mutation in Mutation::value_variants() {
        let is_violated =
            |labs| check_model(Config { labs, mutation: Some(mutation) }, true).violation.is_some();
        assert!(LAYOUTS.into_iter().any(is_violated), "{mutation:?}");
    }
}
