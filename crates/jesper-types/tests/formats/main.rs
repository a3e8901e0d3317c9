//! Pins the signed formats to `docs/reference/formats.md` and checks that forgeries of them are rejected.

mod certificates;
mod charges;
mod evidence;
mod fixture;
mod golden;
mod lineages;
mod possible_losses;
