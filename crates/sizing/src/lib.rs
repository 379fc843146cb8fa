//! `tidegate size`: measures a sample of the user's rows in a temporary store with its indexes, and
//! extrapolates the machines of a cluster. `docs/guides/sizing.md` shows its use.

mod measurement;
mod model;
mod report;

use anyhow::{Result, ensure};
use tidegate_core::validation::validate_text_attributes;
use tidegate_transfer::{SampleArgs, read_sample};

use crate::measurement::{MIN_SAMPLE_ROW_COUNT, measure_sample};
use crate::model::{Target, estimate_cluster};
use crate::report::Report;

/// The arguments of `tidegate size`.
#[derive(Debug, clap::Args)]
pub struct SizeArgs {
    #[command(flatten)]
    target: Target,
    /// An attribute to index for text search; can be repeated
    #[arg(long = "text-attribute", value_name = "NAME")]
    text_attributes: Vec<String>,
    /// Seconds of searches that calibrate the index before the measurement
    #[arg(long, value_name = "SECONDS", default_value_t = 20, value_parser = clap::value_parser!(u64).range(..=3600))]
    warmup: u64,
    /// Print the report as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    sample: SampleArgs,
}

/// Runs the command and prints its report.
pub fn run(args: SizeArgs) -> Result<()> {
    let Target {
        replicas, zones, ..
    } = args.target;
    ensure!(
        zones <= replicas,
        "--zones is {zones}, but --replicas is only {replicas}"
    );
    validate_text_attributes(&args.text_attributes)?;
    let sample = read_sample(&args.sample)?;
    ensure!(
        sample.rows.len() >= MIN_SAMPLE_ROW_COUNT,
        "the sample has {} rows with distinct ids, expected at least {MIN_SAMPLE_ROW_COUNT}",
        sample.rows.len()
    );
    let warmup = std::time::Duration::from_secs(args.warmup);
    let sample = measure_sample(sample, args.text_attributes, warmup)?;
    let report = Report {
        cluster: estimate_cluster(&sample, &args.target)?,
        target: args.target,
        sample,
    };
    let text = match args.json {
        true => serde_json::to_string(&report)?,
        false => report.to_string(),
    };
    Ok(std::io::Write::write_all(
        &mut std::io::stdout(),
        (text + "\n").as_bytes(),
    )?)
}
