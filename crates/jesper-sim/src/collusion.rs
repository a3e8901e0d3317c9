//! An owner that lies to other labs' readers together with the lying lab, but signs no fork. Their reads must stay fresh.

use std::cell::RefCell;

use jesper_types::{Counter, Term, wire::Response};

use crate::{
    network::{Endpoint, Payload},
    simulation::Simulation,
};

impl Simulation {
    /// From now on the nodes of lab 0 tell other labs' present clients that nothing has changed. They repeat their
    /// previous barrier in a third of the proofs, and deny the last change in another third.
    pub fn start_collusion(&mut self) {
        let owner = self.pool.labs[0].id;
        let is_colluding = |endpoint: &Endpoint| match *endpoint {
            Endpoint::Node(index) => self.nodes[index].id.lab == owner,
            Endpoint::Client(index) => self.clients[index].principal.lab() != owner,
        };
        let endpoints = Vec::from_iter(self.list_endpoints().into_iter().filter(is_colluding));
        let previous_proof = RefCell::new(None);
        self.network.rewrite = Some(Box::new(move |packet| {
            let Payload::Response(token, Ok(response)) = &mut packet.payload else { return };
            if !endpoints.contains(&packet.source) || !endpoints.contains(&packet.destination) {
                return;
            }
            match response {
                Response::Freshness(vote) => {
                    (vote.counter, vote.promised_term) = (Counter::default(), Term::default())
                }
                Response::ReadBarrier(proof) => {
                    match (*token % 3, previous_proof.replace(Some(proof.clone()))) {
                        (0, Some(previous)) => *proof = previous,
                        (1, _) => proof.last_change = 0,
                        _ => {}
                    }
                }
                _ => {}
            }
        }));
    }
}
