//! A confirmed revocation binds a writer that has missed it.

use clap::ValueEnum;
use jesper_model::check_model;
use jesper_model::membership_checks::{Config, Mutation};

#[test]
fn writer_signs_no_write_after_a_confirmed_revocation() {
    let outcome = check_model(Config { mutation: None }, false);
    assert_eq!((outcome.violation, outcome.has_coverage), (None, true));
}

#[test]
fn each_weaker_rule_admits_such_a_write() {
    for &mutation in Mutation::value_variants() {
        let config = Config { mutation: Some(mutation) };
        assert!(check_model(config, true).violation.is_some(), "{mutation:?} was not detected");
    }
}
