//! Runs the record layer without I/O against scripted members, honest and lying.

mod driver;
mod evidence_pages;
mod fake_pool;
mod lying_replicas;
mod overload;
mod padded_updates;
mod pool_window;
mod prefetch;
mod proof_files;
mod reads;
mod root_keys;
mod routes;
mod slow_replicas;
mod stale_state;
mod watermarks;
mod writes;
