//! Model-checks the rejoin rule within the given bounds. Exits with 1 on a counterexample.

use std::process::ExitCode;
use std::thread::available_parallelism;

use clap::Parser;
use tidegate_simulation::model::RejoinModel;

/// Model-check the rule that admits a restarted replica.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    model: RejoinModel,
}

fn main() -> ExitCode {
    let outcome = Arguments::parse()
        .model
        .check(available_parallelism().map_or(1, usize::from));
    let Some((property, actions)) = outcome.counterexample else {
        println!(
            "safe in all {} states; recovery is reachable: {}",
            outcome.state_count, outcome.can_recover
        );
        return ExitCode::SUCCESS;
    };
    println!("violated after {} states: {property}", outcome.state_count);
    for action in actions {
        println!("  {action:?}");
    }
    ExitCode::FAILURE
}
