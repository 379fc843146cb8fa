//! Model-checks the rejoin without silent voters within the given bounds. Exits with 1 on a counterexample.

use std::process::ExitCode;
use std::thread::available_parallelism;

use clap::Parser;
use tidegate_simulation::partial_model::PartialModel;

/// Model-check the rule that admits a restarted replica while voters are silent.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    model: PartialModel,
}

fn main() -> ExitCode {
    let thread_count = available_parallelism().map_or(1, usize::from);
    match Arguments::parse().model.check(thread_count) {
        Ok(state_count) => {
            println!("safe in all {state_count} states");
            ExitCode::SUCCESS
        }
        Err((property, actions)) => {
            println!("violated: {property}");
            for (replica, action) in actions {
                println!("  {replica}: {action:?}");
            }
            ExitCode::FAILURE
        }
    }
}
