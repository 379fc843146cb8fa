//! The cost of floats whose integer value has hundreds of digits.

use tidegate_filter::Filter;

#[test]
fn parsing_does_not_expand_a_float_to_its_digits() {
    let measure_bytes = |exponent: u32| {
        let numbers = Vec::from_iter((1..1000).map(|number| format!("{number}e{exponent:03}")));
        let json = format!(r#"{{"a":{{"$in":[{}]}}}}"#, numbers.join(","));
        allocation_counter::measure(|| drop(Filter::parse(&json).unwrap())).bytes_total
    };
    assert_eq!(measure_bytes(300), measure_bytes(30));
}

#[test]
fn a_float_operand_compares_exactly_with_the_integers_that_round_to_it() {
    let operators = ["$lt", "$eq", "$gt"];
    for (operand, value) in [("1e20", 10_i128.pow(20)), ("-1e20", -10_i128.pow(20))] {
        for (offset, expected) in (-1..=1).zip(operators) {
            let row = format!(r#"{{"a":{}}}"#, value + offset);
            let is_match = |operator: &&str| {
                let filter = Filter::parse(&format!(r#"{{"a":{{"{operator}":{operand}}}}}"#));
                filter.unwrap().matches(&row)
            };
            assert!(
                operators.into_iter().filter(is_match).eq([expected]),
                "{row}"
            );
        }
    }
}
