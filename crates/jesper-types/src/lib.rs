//! Signed formats, wire messages and their verification.
