//! Tests of membership merging, authorization, placement and the config files.
