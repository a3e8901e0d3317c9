//! Two designs that order the changes which copies of a lab directory make to the lab's list.
//!
//! In both, a message can be lost, a command can stop after any step, and each command can run in another copy, from
//! any list that it has seen. One of four labs lies: it grants everything, and spreads whatever it has been sent.
//! [`fencing`] is the implemented design, and [`operations`] the rejected one.

pub mod fencing;
pub mod operations;

const COMMAND_COUNT: usize = 3;
const HONEST_LAB_COUNT: usize = 3;
/// The lying lab completes the quorum of three.
const HONEST_QUORUM: u32 = 2;
