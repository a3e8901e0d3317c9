//! Checks the imports between the crate's top-level modules.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

/// No module may import a later one, directly or through other modules.
const LAYERS: [&str; 5] = ["message", "context", "gossip", "shard", "core"];
const SOURCE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src");

type ImportGraph = BTreeMap<String, BTreeSet<String>>;

#[test]
fn no_layer_imports_a_later_one() {
    let graph = read_import_graph();
    for (index, lower) in LAYERS.iter().enumerate() {
        for upper in &LAYERS[index + 1..] {
            assert!(
                find_import_chain(&graph, upper, lower).is_some(),
                "found no import of {lower} by {upper}"
            );
            assert_eq!(
                find_import_chain(&graph, lower, upper),
                None,
                "{lower} and {upper} form an import cycle"
            );
        }
    }
}

#[test]
fn state_machines_take_neither_context_nor_shard() {
    for module in ["catch_up", "election", "reconfiguration"] {
        for (_, source) in read_sources(&Path::new(SOURCE_DIRECTORY).join("shard").join(module), 2) {
            let name =
                split_tokens(&source).into_iter().find(|token| ["Context", "LocalShard"].contains(token));
            assert_eq!(name, None, "shard::{module} must take only the values that it needs");
        }
    }
}

#[test]
fn parser_expands_import_groups_and_skips_comments() {
    let paths = list_paths("use crate::{a::{B, C}, d}; // crate::e\nlet f = super::g::H;");
    let joined = Vec::from_iter(paths.iter().map(|path| path.join("::")));
    assert_eq!(joined, ["crate::a::B", "crate::a::C", "crate::d", "super::g::H"]);
}

/// Returns the root-level names that each module imports. A name that `lib.rs` re-exports imports its module.
fn read_import_graph() -> ImportGraph {
    let mut graph = ImportGraph::new();
    for entry in fs::read_dir(SOURCE_DIRECTORY).unwrap() {
        let module_path = entry.unwrap().path();
        let module = module_path.file_stem().unwrap().to_str().unwrap();
        for (depth, source) in read_sources(&module_path, 1) {
            for mut path in list_paths(&source) {
                path.retain(|segment| *segment != "self");
                let super_count = path.iter().take_while(|segment| **segment == "super").count();
                let (importer, imported) = match path[super_count..] {
                    [first, .., last] if module == "lib" => (last, first),
                    ["crate", name, ..] => (module, name),
                    [name, ..] if super_count >= depth => (module, name),
                    _ => continue,
                };
                graph.entry(importer.into()).or_default().insert(imported.into());
            }
        }
    }
    graph
}

/// Returns the shortest chain of imports from `importer` to `imported`.
fn find_import_chain<'a>(graph: &'a ImportGraph, importer: &'a str, imported: &str) -> Option<Vec<&'a str>> {
    let mut chains = std::collections::VecDeque::from([vec![importer]]);
    let mut visited = BTreeSet::new();
    while let Some(chain) = chains.pop_front() {
        let last = chain[chain.len() - 1];
        if last == imported {
            return Some(chain);
        }
        let names = graph.get(last).into_iter().flatten().filter(|name| visited.insert(*name));
        chains.extend(names.map(|name| [&chain[..], &[name.as_str()]].concat()));
    }
    None
}

/// Returns the module depth and the text of each file of the module at `path`, whose own depth is `depth`.
fn read_sources(path: &Path, depth: usize) -> Vec<(usize, String)> {
    if path.is_file() {
        return vec![(depth - usize::from(path.ends_with("mod.rs")), fs::read_to_string(path).unwrap())];
    }
    fs::read_dir(path).unwrap().flat_map(|entry| read_sources(&entry.unwrap().path(), depth + 1)).collect()
}

/// Returns the segments of each path in `source` that has at least two.
fn list_paths(source: &str) -> Vec<Vec<&str>> {
    let (mut paths, mut path, mut prefixes) = (Vec::new(), Vec::new(), Vec::<Vec<&str>>::new());
    let mut colon_count = 0;
    for token in split_tokens(source) {
        if token == ":" {
            colon_count += 1;
            continue;
        }
        if std::mem::take(&mut colon_count) != 2 && !path.is_empty() {
            paths.push([prefixes.concat(), std::mem::take(&mut path)].concat());
        }
        match token {
            "{" => prefixes.push(std::mem::take(&mut path)),
            "}" => drop(prefixes.pop()),
            _ if token.starts_with(is_identifier_character) => path.push(token),
            _ => {}
        }
    }
    paths.retain(|path| path.len() > 1);
    paths
}

/// Returns the identifiers and punctuation characters outside line comments.
fn split_tokens(source: &str) -> Vec<&str> {
    let lines = source.lines().filter_map(|line| line.split("//").next());
    let chunks = lines.flat_map(|line| line.split_inclusive(|character| !is_identifier_character(character)));
    let tokens = chunks.flat_map(|chunk| {
        let punctuation = chunk.trim_start_matches(is_identifier_character);
        [&chunk[..chunk.len() - punctuation.len()], punctuation.trim()]
    });
    tokens.filter(|token| !token.is_empty()).collect()
}

fn is_identifier_character(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}
