//! Consistent reads and atomic writes of a user's files, for the command line and the Python package.

pub mod input_file;
pub mod output_file;
