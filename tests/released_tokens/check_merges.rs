//! Repeats the merges on standard input with the released `tidegate-core`, which the Rust client uses.

use tidegate_core::SessionToken;

fn main() {
    let parse_token = |text: &str| text.parse::<SessionToken>().unwrap();
    let input = std::io::read_to_string(std::io::stdin()).unwrap();
    assert!(!input.is_empty());
    for line in input.lines() {
        let [held, response, sent, expected] = Vec::from_iter(line.split(',')).try_into().unwrap();
        let sent = (!sent.is_empty()).then(|| parse_token(sent));
        let (mut held, response) = (parse_token(held), parse_token(response));
        held.merge_response(&response, sent.as_ref()).unwrap();
        assert_eq!(held.encode(), expected);
    }
    println!("Rust: {} equal merges", input.lines().count());
}
