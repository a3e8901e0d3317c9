//! The `#SBATCH` lines of a script. Each option is applied, reported as having no effect, or refused.

const DIRECTIVE_PREFIX: &str = "#SBATCH";
const SHORT_OPTIONS: [(&str, &str); 12] = [
    ("-a", "array"),
    ("-d", "dependency"),
    ("-t", "time"),
    ("-J", "job-name"),
    ("-N", "nodes"),
    ("-n", "ntasks"),
    ("-c", "cpus-per-task"),
    ("-o", "output"),
    ("-e", "error"),
    ("-p", "partition"),
    ("-A", "account"),
    ("-q", "qos"),
];
/// These options cannot change what a task computes.
const INEFFECTIVE_OPTIONS: [&str; 11] = [
    "output",
    "error",
    "open-mode",
    "partition",
    "account",
    "qos",
    "reservation",
    "comment",
    "mail-type",
    "mail-user",
    "requeue",
];
/// A task has one of each of these resources, unless it requests more CPUs. Slurm passes the requested number in the variable.
const COUNT_OPTIONS: [(&str, &str); 4] = [
    ("nodes", "SLURM_JOB_NUM_NODES"),
    ("ntasks", "SLURM_NTASKS"),
    ("ntasks-per-node", "SLURM_NTASKS_PER_NODE"),
    ("cpus-per-task", "SLURM_CPUS_PER_TASK"),
];

#[derive(Debug, Default)]
pub struct Directives {
    /// The equivalent flags of `job submit`.
    pub flags: Vec<String>,
    pub warnings: Vec<String>,
    /// Whether the last `--mem` of `flags` is the memory of each CPU.
    pub is_memory_per_cpu: bool,
}

/// Parses the directives that precede the first command of `script`, as `sbatch` does.
pub fn parse_directives(script: &str) -> Result<Directives, String> {
    let (mut directives, mut has_seen_command) = (Directives::default(), false);
    for (line, line_number) in script.lines().zip(1..) {
        let trimmed_line = line.trim_matches(is_invisible);
        let options = trimmed_line.strip_prefix(DIRECTIVE_PREFIX).filter(|rest| !rest.is_empty());
        let Some(options) = options else {
            has_seen_command |= !trimmed_line.is_empty() && !trimmed_line.starts_with('#');
            continue;
        };
        if has_seen_command || !line.starts_with(DIRECTIVE_PREFIX) {
            directives.warnings.push(format!(
                "#SBATCH on line {line_number} is ignored, as in Slurm, because it is indented or follows a command"
            ));
        } else if options.starts_with(|character: char| character.is_ascii_graphic() && character != '-') {
            directives
                .warnings
                .push(format!("#SBATCH on line {line_number} is ignored, because no space follows it"));
        } else {
            directives
                .parse_options(options)
                .map_err(|cause| format!("#SBATCH on line {line_number}: {cause}"))?;
        }
    }
    Ok(directives)
}

impl Directives {
    fn parse_options(&mut self, text: &str) -> Result<(), String> {
        let words = shlex::split(text).ok_or("a quotation is not closed")?;
        if let Some(character) =
            words.concat().chars().find(|&character| !character.is_ascii() && is_invisible(character))
        {
            return Err(format!("replace the character U+{:04X} with a space", u32::from(character)));
        }
        let mut words = words.into_iter().peekable();
        while let Some(word) = words.next() {
            let (name, attached_value) = split_option(&word).ok_or_else(|| describe_unsupported(&word))?;
            let value =
                attached_value.map(String::from).or_else(|| words.next_if(|next| !next.starts_with('-')));
            self.apply_option(name, &value.unwrap_or_default())?;
        }
        Ok(())
    }

    fn apply_option(&mut self, name: &str, value: &str) -> Result<(), String> {
        match (name, COUNT_OPTIONS.iter().find(|(option, _)| *option == name)) {
            ("array" | "time" | "job-name" | "dependency" | "tmp", _) => {
                self.flags.push(format!("--{name}={value}"))
            }
            ("cpus-per-task", _) if value != "1" => self.flags.push(format!("--cpus={value}")),
            ("mem" | "mem-per-cpu", _) => {
                self.is_memory_per_cpu = name != "mem";
                self.flags.push(format!("--mem={value}"));
            }
            ("export", _) => {
                for variable in value.split(',').filter(|variable| *variable != "NONE") {
                    if !variable.contains('=') {
                        return Err(format!(
                            "--export={variable} is not supported, because local variables are not sent to other labs; use NAME=VALUE"
                        ));
                    }
                    self.flags.push(format!("--export={variable}"));
                }
            }
            (_, Some((_, variable))) if value == "1" => self.flags.push(format!("--export={variable}=1")),
            (_, Some(_)) => return Err(format!("--{name} is {value:?}, but only 1 is supported")),
            _ if INEFFECTIVE_OPTIONS.contains(&name) => {
                self.warnings.push(format!("#SBATCH --{name} has no effect"))
            }
            _ => return Err(describe_unsupported(&format!("--{name}"))),
        }
        Ok(())
    }
}

/// Returns the long name of the option `word`, and the value that is attached to it.
fn split_option(word: &str) -> Option<(&str, Option<&str>)> {
    if let Some(option) = word.strip_prefix("--") {
        return Some(option.split_once('=').map_or((option, None), |(name, value)| (name, Some(value))));
    }
    let (name, value) =
        SHORT_OPTIONS.iter().find_map(|(short, name)| Some((name, word.strip_prefix(short)?)))?;
    Some((name, Some(value).filter(|value| !value.is_empty())))
}

/// Text that is copied from a web page can hold no-break and zero-width spaces.
fn is_invisible(character: char) -> bool {
    character.is_whitespace()
        || matches!(character, '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{2060}' | '\u{feff}')
}

fn describe_unsupported(option: &str) -> String {
    format!("{option} is not supported; remove it, or start the line with ##SBATCH")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_option_forms_become_flags() {
        let script = "#!/bin/sh\n\n#SBATCH -a1-3 -t 5 # comment\n##SBATCH --gres=gpu\n#SBATCH\t--mem 1G --job-name='a b'\n\
            #SBATCH --export=NONE,A=1,B=2 -p short\ntrue\n#SBATCH --array=9";
        let Directives { flags, warnings, .. } = parse_directives(script).unwrap();
        assert_eq!(
            flags,
            ["--array=1-3", "--time=5", "--mem=1G", "--job-name=a b", "--export=A=1", "--export=B=2"]
        );
        assert!(
            matches!(&warnings[..], [first, second] if first.contains("--partition") && second.contains("line 8"))
        );
    }

    #[test]
    fn unsupported_options_are_errors() {
        for options in ["--gres=gpu:1", "-n 4", "--export=ALL", "array=1-3", "-J 'a"] {
            let error = parse_directives(&format!("#!/bin/sh\n#SBATCH {options}")).unwrap_err();
            assert!(error.starts_with("#SBATCH on line 2"), "{error}");
        }
    }
}
