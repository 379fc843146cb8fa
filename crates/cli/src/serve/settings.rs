//! A node's settings. A flag overrides an environment variable, which overrides the TOML file.
//!
//! Secrets have no flags, because any user can read the arguments of a process.

use std::ffi::OsString;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{self, Path, PathBuf};
use std::{env, fs, io};

use anyhow::{Context, anyhow, bail};
use clap::builder::BoolishValueParser;
use clap::{Args, ValueEnum};
use serde::Deserialize;
use tidegate_client::{CredentialArgs, is_tls_url};
use tidegate_server::{ApiKeys, Credentials, Secret, TlsFiles};

/// The format of log lines.
#[derive(Clone, Copy, PartialEq, ValueEnum, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    Text,
    Json,
}

/// The settings that differ between the nodes of a cluster.
#[derive(Clone, Default, Args, Deserialize)]
#[serde(default)]
pub struct MemberSettings {
    /// Directory of the node's log, rows and indexes
    #[arg(long, env = "TIDEGATE_DATA_DIR", value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Address for clients and peers [default: 127.0.0.1:7420]
    #[arg(long, env = "TIDEGATE_LISTEN", value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// URL at which clients and peers reach this node [default: from --listen]
    #[arg(long, env = "TIDEGATE_ADVERTISE_URL", value_name = "URL")]
    pub advertise_url: Option<String>,
    /// Number of this replica, unique in the cluster; the node's id is r<N> [default: 0]
    #[arg(long, env = "TIDEGATE_REPLICA", value_name = "N")]
    pub replica: Option<u32>,
    /// Host shards as the index node i<N>, with N unique in the cluster. It joins through --seeds
    /// and takes its changes from the log node of --replica
    #[arg(long, env = "TIDEGATE_INDEX_NODE", value_name = "N")]
    pub index_node: Option<u32>,
    /// Failure domain of this node [default: a]
    #[arg(long, env = "TIDEGATE_ZONE")]
    pub zone: Option<String>,
    /// URLs of cluster members. A new node without seeds is a one-replica database
    #[arg(
        long,
        env = "TIDEGATE_SEEDS",
        value_name = "URL,...",
        value_delimiter = ','
    )]
    pub seeds: Option<Vec<String>>,
    /// Join the cluster of --seeds as a replica without a vote, unless it already lists this node.
    /// It serves all requests, and takes the vote of a lost replica of its zone
    #[arg(
        long,
        env = "TIDEGATE_STANDBY",
        value_parser = BoolishValueParser::new(),
        value_name = "BOOL",
        num_args = 0..=1,
        require_equals = true,
        default_missing_value = "true"
    )]
    pub standby: Option<bool>,
}

/// The settings that the nodes of a cluster usually share.
#[derive(Clone, Default, Args, Deserialize)]
#[serde(default)]
pub struct SharedSettings {
    /// TOML file of settings; its keys are the flags' names with underscores
    #[arg(long, env = "TIDEGATE_CONFIG", value_name = "FILE")]
    #[serde(skip)]
    pub config: Option<PathBuf>,
    /// Threads in each worker pool [default: the number of cores]
    #[arg(long, env = "TIDEGATE_THREADS", value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Log to keep for replicas that are down, for at most 40 minutes [default: 512, and during an
    /// outage up to the size of the rows more]
    #[arg(long, env = "TIDEGATE_LOG_RETENTION_MIB", value_name = "MIB")]
    pub log_retention_mib: Option<u32>,
    /// Longest time for which deleted data stays on the node's disk [default: 3600]
    #[arg(
        long,
        env = "TIDEGATE_DELETED_DATA_RETENTION_S",
        value_name = "SECONDS"
    )]
    pub deleted_data_retention_s: Option<NonZeroU32>,
    /// Time after which a silent replica counts as lost: a standby of its zone takes its vote, and
    /// purges succeed without it [default: 60]
    #[arg(long, env = "TIDEGATE_MEMBER_TIMEOUT_S", value_name = "SECONDS")]
    pub member_timeout_s: Option<NonZeroU32>,
    /// PEM certificate chain; with it, clients must use TLS
    #[arg(long, env = "TIDEGATE_TLS_CERT", value_name = "FILE")]
    pub tls_cert: Option<PathBuf>,
    /// PEM private key of --tls-cert
    #[arg(long, env = "TIDEGATE_TLS_KEY", value_name = "FILE")]
    pub tls_key: Option<PathBuf>,
    /// PEM authority of the other nodes' certificates [default: the system's trust store]
    #[arg(long, env = "TIDEGATE_TLS_CA", value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,
    /// Listen beyond loopback without TLS. Only for a network that encrypts all traffic itself
    #[arg(
        long,
        env = "TIDEGATE_ALLOW_PLAINTEXT",
        value_parser = BoolishValueParser::new(),
        value_name = "BOOL",
        num_args = 0..=1,
        require_equals = true,
        default_missing_value = "true"
    )]
    pub allow_plaintext: Option<bool>,
    /// Format of the log lines on standard error [default: text]
    #[arg(long, env = "TIDEGATE_LOG_FORMAT", value_name = "FORMAT")]
    pub log_format: Option<LogFormat>,
    /// Refuse to start without an API key, even on loopback
    #[arg(
        long,
        env = "TIDEGATE_REQUIRE_API_KEY",
        value_parser = BoolishValueParser::new(),
        value_name = "BOOL",
        num_args = 0..=1,
        require_equals = true,
        default_missing_value = "true"
    )]
    pub require_api_key: Option<bool>,
    /// Serve PUT /v1/faults, which lets a caller break the node. For tests only
    #[arg(long)]
    #[serde(skip)]
    pub enable_fault_injection: bool,
}

/// Each key setting may hold several keys, separated by commas.
#[derive(Default, Deserialize)]
#[serde(default)]
struct SecretSettings {
    read_key: Option<String>,
    write_key: Option<String>,
    admin_key: Option<String>,
    cluster_secret: Option<String>,
}

#[derive(Default, Deserialize)]
struct ConfigFile {
    #[serde(flatten)]
    member: MemberSettings,
    #[serde(flatten)]
    shared: SharedSettings,
    #[serde(flatten)]
    secrets: SecretSettings,
    #[serde(flatten)]
    unknown: toml::Table,
}

/// The settings from all sources.
pub struct Settings {
    pub member: MemberSettings,
    pub shared: SharedSettings,
    pub credentials: Credentials,
}

impl Settings {
    /// Completes the flags from the TOML file, and reads the secrets.
    pub fn load(member: MemberSettings, shared: SharedSettings) -> anyhow::Result<Self> {
        let file = match &shared.config {
            Some(path) => read_config_file(path).with_context(|| format!("--config {path:?}"))?,
            None => ConfigFile::default(),
        };
        let settings = Self {
            member: member.merge(file.member),
            shared: shared.merge(file.shared),
            credentials: file.secrets.load_credentials()?,
        };
        if settings.shared.require_api_key == Some(true) && settings.credentials.api_keys.is_empty()
        {
            bail!("--require-api-key is set, but there is no API key: set TIDEGATE_ADMIN_KEY");
        }
        let member = &settings.member;
        if member.index_node.is_some() && member.seeds.as_ref().is_none_or(Vec::is_empty) {
            bail!("--index-node needs --seeds, with the URL of at least one log node");
        }
        if member.standby == Some(true) {
            if member.index_node.is_some() {
                bail!("--standby and --index-node exclude each other; a standby is a log node");
            }
            if member.seeds.as_ref().is_none_or(Vec::is_empty) {
                bail!("--standby needs --seeds, with the URLs of the cluster's members");
            }
        }
        let mut seeds = member.seeds.iter().flatten();
        if let Some(url) = seeds.find(|url| settings.requires_tls() && !is_tls_url(url)) {
            bail!("with --tls-cert, --seeds must start with https://, got {url:?}");
        }
        Ok(settings)
    }

    /// Returns whether the node must send nothing in plain text.
    pub fn requires_tls(&self) -> bool {
        self.shared.tls_cert.is_some() && !self.shared.is_plaintext_allowed()
    }

    /// Returns the node's TLS identity, if it has one.
    pub fn get_tls_files(&self) -> anyhow::Result<Option<TlsFiles>> {
        match (self.shared.tls_cert.clone(), self.shared.tls_key.clone()) {
            (Some(certificate), Some(private_key)) => Ok(Some(TlsFiles {
                certificate,
                private_key,
            })),
            (None, None) => Ok(None),
            _ => bail!("--tls-cert and --tls-key must be set together"),
        }
    }

    /// Returns the scheme of the node's URL.
    pub fn get_scheme(&self) -> &'static str {
        match self.shared.tls_cert {
            Some(_) => "https",
            None => "http",
        }
    }

    /// Returns the credentials with which an administrator reaches the node.
    pub fn get_admin_credentials(&self) -> CredentialArgs {
        let admin_key = self.credentials.api_keys.admin.first();
        CredentialArgs {
            api_key: admin_key.map(|key| key.expose().to_owned()),
            tls_ca: self.shared.tls_ca.clone(),
        }
    }
}

impl MemberSettings {
    fn merge(self, fallback: Self) -> Self {
        Self {
            data_dir: self.data_dir.or(fallback.data_dir),
            listen: self.listen.or(fallback.listen),
            advertise_url: self.advertise_url.or(fallback.advertise_url),
            replica: self.replica.or(fallback.replica),
            index_node: self.index_node.or(fallback.index_node),
            zone: self.zone.or(fallback.zone),
            seeds: self.seeds.or(fallback.seeds),
            standby: self.standby.or(fallback.standby),
        }
    }
}

impl SharedSettings {
    pub fn is_plaintext_allowed(&self) -> bool {
        self.allow_plaintext == Some(true)
    }

    /// Takes each absent setting from `fallback`.
    pub fn merge(self, fallback: Self) -> Self {
        Self {
            config: self.config.or(fallback.config),
            threads: self.threads.or(fallback.threads),
            log_retention_mib: self.log_retention_mib.or(fallback.log_retention_mib),
            deleted_data_retention_s: self
                .deleted_data_retention_s
                .or(fallback.deleted_data_retention_s),
            member_timeout_s: self.member_timeout_s.or(fallback.member_timeout_s),
            tls_cert: self.tls_cert.or(fallback.tls_cert),
            tls_key: self.tls_key.or(fallback.tls_key),
            tls_ca: self.tls_ca.or(fallback.tls_ca),
            allow_plaintext: self.allow_plaintext.or(fallback.allow_plaintext),
            log_format: self.log_format.or(fallback.log_format),
            require_api_key: self.require_api_key.or(fallback.require_api_key),
            enable_fault_injection: self.enable_fault_injection || fallback.enable_fault_injection,
        }
    }

    /// Returns flags that give these settings in any working directory.
    pub fn to_arguments(&self) -> io::Result<Vec<OsString>> {
        let mut arguments = Vec::new();
        for (flag, path) in [
            ("--config", &self.config),
            ("--tls-cert", &self.tls_cert),
            ("--tls-key", &self.tls_key),
            ("--tls-ca", &self.tls_ca),
        ] {
            if let Some(path) = path {
                arguments.extend([flag.into(), path::absolute(path)?.into()]);
            }
        }
        let log_format = self
            .log_format
            .and_then(|format| format.to_possible_value());
        for (flag, value) in [
            ("--threads", self.threads.map(|count| count.to_string())),
            (
                "--log-retention-mib",
                self.log_retention_mib.map(|size| size.to_string()),
            ),
            (
                "--deleted-data-retention-s",
                self.deleted_data_retention_s
                    .map(|seconds| seconds.to_string()),
            ),
            (
                "--member-timeout-s",
                self.member_timeout_s.map(|seconds| seconds.to_string()),
            ),
            (
                "--log-format",
                log_format.map(|value| value.get_name().to_owned()),
            ),
        ] {
            if let Some(value) = value {
                arguments.extend([flag.into(), value.into()]);
            }
        }
        for (flag, is_set) in [
            ("--allow-plaintext", self.allow_plaintext),
            ("--require-api-key", self.require_api_key),
        ] {
            arguments.extend(is_set.map(|is_set| match is_set {
                true => flag.into(),
                false => format!("{flag}=false").into(),
            }));
        }
        arguments.extend(
            self.enable_fault_injection
                .then(|| "--enable-fault-injection".into()),
        );
        Ok(arguments)
    }
}

impl SecretSettings {
    fn load_credentials(self) -> anyhow::Result<Credentials> {
        let api_keys = ApiKeys {
            read: load_secrets("read_key", self.read_key)?,
            write: load_secrets("write_key", self.write_key)?,
            admin: load_secrets("admin_key", self.admin_key)?,
        };
        let mut cluster_secrets = load_secrets("cluster_secret", self.cluster_secret)?;
        if cluster_secrets.len() > 1 {
            bail!("cluster_secret (TIDEGATE_CLUSTER_SECRET) must not contain a comma");
        }
        Ok(Credentials {
            api_keys,
            cluster_secret: cluster_secrets.pop(),
        })
    }
}

/// An empty value is an error, so that a failed shell expansion cannot turn authentication off.
fn load_secrets(name: &str, file_value: Option<String>) -> anyhow::Result<Vec<Secret>> {
    let variable = format!("TIDEGATE_{}", name.to_uppercase());
    let environment_value = env::var_os(&variable).map(|value| value.to_string_lossy().into());
    let Some(value) = environment_value.or(file_value) else {
        return Ok(Vec::new());
    };
    let secrets: Result<_, _> = value.split(',').map(|key| key.trim().parse()).collect();
    secrets.with_context(|| format!("{name} ({variable}) is not valid"))
}

fn read_config_file(path: &Path) -> anyhow::Result<ConfigFile> {
    let text = fs::read_to_string(path)?;
    // The error's `Display` form would repeat the line, which may hold a secret.
    let table: toml::Table = toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text
            .bytes()
            .take(offset)
            .filter(|byte| *byte == b'\n')
            .count();
        anyhow!("line {line_number}: {}", error.message())
    })?;
    // Flattened fields lose their names in errors, so each key is also converted by itself.
    for (key, value) in table.clone() {
        let file: ConfigFile = toml::Table::from_iter([(key.clone(), value)])
            .try_into()
            .map_err(|error: toml::de::Error| anyhow!("{key}: {}", error.message()))?;
        if !file.unknown.is_empty() {
            bail!("unknown setting {key:?}; `tidegate serve --help` lists the settings");
        }
    }
    let mut file: ConfigFile = table.try_into()?;
    let ConfigFile { member, shared, .. } = &mut file;
    let file_paths = [
        &mut member.data_dir,
        &mut shared.tls_cert,
        &mut shared.tls_key,
        &mut shared.tls_ca,
    ];
    for file_path in file_paths.into_iter().flatten() {
        *file_path = path.parent().unwrap_or(path).join(&file_path);
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load_file(text: &str, member: MemberSettings) -> Result<(Settings, PathBuf), String> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("tidegate.toml");
        fs::write(&path, text).unwrap();
        let shared = SharedSettings {
            config: Some(path),
            ..Default::default()
        };
        let settings = Settings::load(member, shared).map_err(|error| format!("{error:#}"))?;
        Ok((settings, directory.path().to_owned()))
    }

    #[test]
    fn flags_override_the_file_and_paths_are_relative_to_it() {
        let text = r#"
            data_dir = "data"
            zone = "b"
            replica = 4
            seeds = ["http://a:1"]
            threads = 3
            read_key = "0123456789abcdef, fedcba9876543210"
        "#;
        let flags = MemberSettings {
            replica: Some(7),
            ..Default::default()
        };
        let (settings, directory) = load_file(text, flags).unwrap();
        assert_eq!(settings.member.replica, Some(7));
        assert_eq!(settings.member.zone.unwrap(), "b");
        assert_eq!(settings.member.data_dir.unwrap(), directory.join("data"));
        assert_eq!(settings.shared.threads, NonZeroUsize::new(3));
        assert_eq!(settings.credentials.api_keys.read.len(), 2);
    }

    #[test]
    fn errors_name_the_setting_and_never_a_secret() {
        for (text, expected) in [
            (
                "admin_kye = \"hunter2-hunter2-hunter2\"",
                "unknown setting \"admin_kye\"",
            ),
            ("\nadmin_key = hunter2-hunter2-hunter2", "line 2"),
            ("admin_key = \"hunter2\"", "admin_key (TIDEGATE_ADMIN_KEY)"),
            ("admin_key = \"\"", "at least 16"),
            ("admin_key = [\"hunter2-hunter2-hunter2\"]", "admin_key: "),
            ("threads = 0", "threads: "),
            ("enable_fault_injection = true", "unknown setting"),
            ("require_api_key = true", "no API key"),
            ("standby = true", "--standby needs --seeds"),
            ("member_timeout_s = 0", "member_timeout_s: "),
            ("index_node = 3", "--index-node needs --seeds"),
            (
                "tls_cert = \"c\"\nseeds = [\"https://a:1\", \"http://b:1\"]",
                "\"http://b:1\"",
            ),
        ] {
            let message = load_file(text, Default::default()).err().unwrap();
            assert!(message.contains(expected), "{message}");
            assert!(!message.contains("hunter2"), "{message}");
        }
    }
}
