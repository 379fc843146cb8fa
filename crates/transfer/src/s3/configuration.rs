//! Configures the S3 client from the `AWS_` variables.

use anyhow::{Result, bail, ensure};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::{ClientOptions, RetryConfig};

/// The sources of credentials that need two variables.
const VARIABLE_PAIRS: [[(Key, &str); 2]; 2] = [
    [
        (Key::WebIdentityTokenFile, "AWS_WEB_IDENTITY_TOKEN_FILE"),
        (Key::RoleArn, "AWS_ROLE_ARN"),
    ],
    [
        (
            Key::ContainerCredentialsFullUri,
            "AWS_CONTAINER_CREDENTIALS_FULL_URI",
        ),
        (
            Key::ContainerAuthorizationTokenFile,
            "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
        ),
    ],
];

/// Without a complete source of credentials, the library uses the role of the machine. That is
/// allowed only with `AWS_METADATA_ENDPOINT`, and without half of another source.
fn check_credentials(builder: &AmazonS3Builder) -> Result<()> {
    let is_set = |key: &Key| builder.get_config_value(key).is_some();
    let is_complete = |pair: &[(Key, &str); 2]| pair.iter().all(|(key, _)| is_set(key));
    // The library itself refuses an access key id without its secret.
    if is_set(&Key::AccessKeyId)
        || is_set(&Key::ContainerCredentialsRelativeUri)
        || VARIABLE_PAIRS.iter().any(is_complete)
    {
        return Ok(());
    }
    for [(first_key, first_name), (second_key, second_name)] in &VARIABLE_PAIRS {
        if is_set(first_key) || is_set(second_key) {
            bail!("only one of {first_name} and {second_name} is set; set both or neither");
        }
    }
    ensure!(
        is_set(&Key::MetadataEndpoint),
        "S3 needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or for the role of \
         an EC2 instance AWS_METADATA_ENDPOINT"
    );
    Ok(())
}

/// Returns the HTTP options for the endpoint of `builder`, which has no getter for its own.
pub(super) fn read_client_options(builder: &AmazonS3Builder) -> ClientOptions {
    // The `Retrier` has the timeouts.
    let mut options = ClientOptions::new().with_timeout_disabled();
    for (name, value) in std::env::vars_os() {
        let name = name.to_string_lossy();
        if name.starts_with("AWS_")
            && let Ok(Key::Client(key)) = name.to_ascii_lowercase().parse()
        {
            options = options.with_config(key, value.to_string_lossy());
        }
    }
    let is_plaintext = [Key::Endpoint, Key::S3Endpoint]
        .iter()
        .filter_map(|key| builder.get_config_value(key))
        .any(|url| url.starts_with("http://"));
    match is_plaintext {
        true => options.with_allow_http(true),
        false => options,
    }
}

pub(super) fn create_builder(bucket: &str) -> Result<AmazonS3Builder> {
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    check_credentials(&builder)?;
    #[expect(deprecated, reason = "the server uses the same provider")]
    rustls::crypto::ring::default_provider()
        .install_default()
        .ok();
    let options = read_client_options(&builder);
    Ok(builder
        .with_client_options(options)
        .with_retry(RetryConfig {
            max_retries: 0,
            ..RetryConfig::default()
        }))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It builds no client, so it cannot send a request.
    fn check_keys(keys: &[Key]) -> Result<()> {
        let add_key = |builder: AmazonS3Builder, key: &Key| builder.with_config(*key, "value");
        check_credentials(&keys.iter().fold(AmazonS3Builder::new(), add_key))
    }

    #[test]
    fn credentials_must_be_configured() {
        let error = check_keys(&[]).unwrap_err();
        assert!(error.to_string().contains("AWS_ACCESS_KEY_ID"), "{error}");
        for key in [
            Key::AccessKeyId,
            Key::ContainerCredentialsRelativeUri,
            Key::MetadataEndpoint,
        ] {
            check_keys(&[key]).unwrap();
        }
    }

    #[test]
    fn half_of_a_configuration_does_not_select_the_role_of_the_machine() {
        for pair in VARIABLE_PAIRS {
            check_keys(&pair.map(|(key, _)| key)).unwrap();
            for (key, name) in pair {
                for keys in [&[key][..], &[key, Key::MetadataEndpoint]] {
                    let error = check_keys(keys).unwrap_err();
                    assert!(error.to_string().contains(name), "{error}");
                }
                check_keys(&[key, Key::AccessKeyId]).unwrap();
            }
        }
    }
}
