//! Tests against running nodes with real sockets and disks. An interceptor makes some of them lie.

mod connections;
mod decoding_bounds;
mod forgeries;
mod harness;
mod lifecycle;
mod overload;
mod padded_input;
mod wire_format;
