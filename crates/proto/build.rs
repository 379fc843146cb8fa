//! Generates the messages and the service without a system `protoc`.

use std::error::Error;
use std::path::PathBuf;
use std::{env, fs};

use prost::Message;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["tidegate/v1/tidegate.proto"], ["proto"])?;
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(
        output_directory.join("descriptors.bin"),
        descriptors.encode_to_vec(),
    )?;
    tonic_prost_build::configure()
        .bytes(".tidegate.v1.PullChangesResponse")
        .bytes(".tidegate.v1.SnapshotPage")
        .compile_fds(descriptors)?;
    Ok(())
}
