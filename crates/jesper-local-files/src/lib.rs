//! Consistent reads and atomic writes of a user's files, for the command line and the Python package.

#[path = "../../jesper/src/input_file.rs"]
pub mod input_file;
#[path = "../../jesper/src/output_file.rs"]
pub mod output_file;
