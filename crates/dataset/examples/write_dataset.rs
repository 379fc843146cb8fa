//! Writes synthetic embeddings as `base.npy` and `queries.npy`, for tools that read files.
//!
//! `cargo run --release -p tidegate-dataset --example write_dataset -- data/synthetic64`

use std::fs::{self, File};
use std::io::{self, BufWriter};
use std::num::NonZero;
use std::path::{Path, PathBuf};

use clap::Parser;
use npyz::{WriteOptions, WriterBuilder};
use tidegate_dataset::{Generator, Matrix};

#[derive(Parser)]
struct Arguments {
    output_directory: PathBuf,
    #[arg(long, default_value_t = 3_000_000)]
    rows: usize,
    #[arg(long, default_value_t = 10_000)]
    queries: usize,
    #[arg(long, default_value = "64")]
    dimension: NonZero<usize>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn write_npy(path: &Path, matrix: Matrix) -> io::Result<()> {
    let shape = [matrix.get_row_count() as u64, matrix.dimension as u64];
    let options = WriteOptions::new().default_dtype().shape(&shape);
    let mut writer = options
        .writer(BufWriter::new(File::create(path)?))
        .begin_nd()?;
    writer.extend(matrix.values)?;
    writer.finish()
}

fn main() -> io::Result<()> {
    let Arguments {
        output_directory,
        rows,
        queries,
        dimension,
        seed,
    } = Arguments::parse();
    let generator = Generator::new(dimension.get(), seed);
    fs::create_dir_all(&output_directory)?;
    write_npy(
        &output_directory.join("base.npy"),
        generator.generate_rows(0, rows),
    )?;
    write_npy(
        &output_directory.join("queries.npy"),
        generator.generate_rows(rows as u64, queries),
    )
}
