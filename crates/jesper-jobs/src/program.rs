//! Local programs: which runtime a file needs, and the conversion of scripts that were saved with CRLF line
//! endings or a byte order mark, which a shell would take for part of a command.

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

use crate::{JobError, ProgramSource, Result, Runtime};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// The kind of a file depends on this many of its first bytes.
const PREFIX_BYTES: u64 = 4096;
const MAX_HEADER_BYTES: u64 = 1 << 20;

/// Returns the first MiB of a script, with LF line endings and no byte order mark. It is empty for a binary program.
pub(crate) fn read_script_header(source: &ProgramSource) -> Result<String> {
    let bytes = match source {
        ProgramSource::Shell(command) => command.clone().into_bytes(),
        ProgramSource::File(path) => {
            read_prefix(path, MAX_HEADER_BYTES).map_err(|error| describe_file_error(path, error))?
        }
    };
    if is_binary(&bytes) {
        return Ok(String::new());
    }
    Ok(String::from_utf8_lossy(strip_byte_order_mark(&bytes)).replace("\r\n", "\n").replace('\r', "\n"))
}

/// Returns the runtime for the program at `path`, and its interpreter if it needs one.
pub(crate) fn detect_runtime(path: &Path) -> io::Result<(Runtime, Option<&'static str>)> {
    let prefix = read_prefix(path, PREFIX_BYTES)?;
    if prefix.starts_with(b"\0asm") {
        Ok((Runtime::Wasi, None))
    } else if prefix.starts_with(b"\x7fELF") {
        Ok((Runtime::Native, None))
    } else if prefix.starts_with(b"\xff\xfe") || prefix.starts_with(b"\xfe\xff") {
        Err(io::Error::other("the script is encoded as UTF-16; save it as UTF-8"))
    } else if is_binary(&prefix) {
        Err(io::Error::other("it is not a WASI module, a Linux executable or a UTF-8 script"))
    } else if has_extension(path, "py") {
        Ok((Runtime::Native, Some("python3")))
    } else {
        Ok((Runtime::Native, (!strip_byte_order_mark(&prefix).starts_with(b"#!")).then_some("sh")))
    }
}

/// Returns the contents to upload in place of the file at `path`, if it is a script that needs a conversion.
/// Unless `is_program`, only a `#!` line or a shell's extension makes a file a script.
pub(crate) fn convert_script_file(path: &Path, is_program: bool) -> io::Result<Option<Vec<u8>>> {
    let prefix = read_prefix(path, PREFIX_BYTES)?;
    let has_shebang = strip_byte_order_mark(&prefix).starts_with(b"#!");
    let is_script = is_program || has_shebang || has_extension(path, "sh") || has_extension(path, "bash");
    // Python itself accepts all line endings and the mark.
    if !is_script || is_binary(&prefix) || (is_program && has_extension(path, "py")) {
        return Ok(None);
    }
    let script = read_prefix(path, u64::MAX)?;
    Ok(Some(convert_script(&script)?).filter(|converted| *converted != script))
}

/// Returns `script` with LF line endings and no byte order mark. Mixed line endings are an error, because
/// a carriage return in a here-document may be intended.
pub(crate) fn convert_script(script: &[u8]) -> io::Result<Vec<u8>> {
    let text = strip_byte_order_mark(script);
    let mut lines = text.split_inclusive(|&byte| byte == b'\n');
    if text.contains(&0) {
        // A conversion would damage the binary payload.
        return match lines.next().is_some_and(|line| line.ends_with(b"\r\n")) || text != script {
            true => Err(io::Error::other(
                "the script has binary data, and CRLF line endings or a byte order mark",
            )),
            false => Ok(script.to_vec()),
        };
    }
    // CR line endings would make the whole script one comment or one command.
    if !text.contains(&b'\n') && (text.starts_with(b"#") || text.ends_with(b"\r")) {
        return Ok(text.iter().map(|&byte| if byte == b'\r' { b'\n' } else { byte }).collect());
    }
    let crlf_index = lines.clone().position(|line| line.ends_with(b"\r\n"));
    let lf_index = lines.position(|line| line.ends_with(b"\n") && !line.ends_with(b"\r\n"));
    if let (Some(crlf_index), Some(lf_index)) = (crlf_index, lf_index) {
        return Err(io::Error::other(format!(
            "the script mixes line endings: line {} has CRLF and line {} has LF; save it with LF only",
            crlf_index + 1,
            lf_index + 1
        )));
    }
    let lines = text.split(|&byte| byte == b'\n').map(|line| line.strip_suffix(b"\r").unwrap_or(line));
    Ok(Vec::from_iter(lines).join(&b'\n'))
}

/// A file is read more than once, so a pipe would be uploaded empty.
pub(crate) fn open_regular_file(path: &Path) -> io::Result<File> {
    if path.metadata()?.is_file() {
        File::open(path)
    } else {
        Err(io::Error::other("it is not a regular file"))
    }
}

pub(crate) fn describe_file_error(path: &Path, error: io::Error) -> JobError {
    JobError::Invalid(format!("cannot use {}: {error}", path.display()))
}

fn read_prefix(path: &Path, max_bytes: u64) -> io::Result<Vec<u8>> {
    let mut prefix = Vec::new();
    open_regular_file(path)?.take(max_bytes).read_to_end(&mut prefix)?;
    Ok(prefix)
}

fn is_binary(contents: &[u8]) -> bool {
    contents.iter().take(PREFIX_BYTES as usize).any(|&byte| byte == 0)
}

fn strip_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text)
}

fn has_extension(path: &Path, expected: &str) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case(expected))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conversion_changes_only_line_endings_and_the_mark() {
        for script in ["a\nb\n", "\u{feff}a\r\nb\r\n", "a\rb\r"] {
            assert_eq!(convert_script(script.as_bytes()).unwrap(), b"a\nb\n", "{script:?}");
        }
        for script in ["", "tr -d '\r'", "tr -d '\r'\n", "exit\n\0\r\n"] {
            assert_eq!(convert_script(script.as_bytes()).unwrap(), script.as_bytes());
        }
        for script in ["a\nb\r\n", "exit\r\n\0"] {
            assert!(convert_script(script.as_bytes()).unwrap_err().to_string().contains("CRLF"));
        }
    }
}
