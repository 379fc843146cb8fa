//! Golden tests of the tokenizer of cluster version 4.
//!
//! A logged delete must select the same rows in every release. If a change fails one of these tests,
//! it needs a new cluster version, and the old rules must remain for older log entries.

use tidegate_text::{NormalizedText, TermSet};
use xxhash_rust::xxh3::Xxh3;

fn join_terms(text: &str) -> String {
    let text = NormalizedText::new(text);
    Vec::from_iter(text.iter_terms().map(|term| term.text)).join(" ")
}

#[test]
fn examples_have_their_golden_terms() {
    for (text, expected) in [
        ("", ""),
        (" ?! -- 🙂 \u{301}", ""),
        ("Don't PANIC, e-mail me", "don t panic e mail me"),
        ("ORD-88213.", "ord 88213 ord-88213"),
        ("ORD\u{2011}88213", "ord 88213 ord-88213"),
        ("ＯＲＤ－８８２１３", "ord 88213 ord-88213"),
        ("ORD - 88213 ORD88213", "ord 88213 ord88213"),
        ("CVE-2024-3094", "cve 2024 cve-2024 3094 2024-3094"),
        ("(Closes: #1068047)", "closes 1068047"),
        ("O_RDONLY __init__", "o rdonly o_rdonly init"),
        ("v1.2/x 10:30", "v1 2 v1.2 x 2/x 10 30 10:30"),
        ("ann@example.com", "ann example com"),
        ("Café Cafe\u{301} CAFÉ", "cafe cafe cafe"),
        ("Straße STRASSE ẞ", "strasse strasse ss"),
        ("İSTANBUL ılık", "istanbul ilik"),
        ("Łódź Øre Œuvre Đặng", "lodz ore oeuvre dang"),
        ("ΟΔΌΣ οδός", "οδοσ οδοσ"),
        ("Ёлка ПРИВЕТ", "елка привет"),
        ("ﬁle Acme™ x²", "file acme x2"),
        ("re\u{ad}fund a\u{200b}b", "refund a b"),
        ("שָׁלוֹם كَتَبَ", "שלום كتب"),
        ("किताब", "किताब"),
        ("東京都、大阪", "東 京 東京 都 京都 大 阪 大阪"),
        ("订单ORD-7退", "订 单 订单 ord 7 ord-7 退"),
        ("ｶﾞｽ カス", "ガ ス ガス カ ス カス"),
        ("환불을", "환 불 환불 을 불을"),
        ("ไทย", "ไ ท ไท ย ทย"),
    ] {
        assert_eq!(join_terms(text), expected, "{text:?}");
    }
}

#[test]
fn every_code_point_has_its_golden_terms() {
    assert_eq!(caseless::UNICODE_VERSION, (16, 0, 0));
    assert_eq!(unicode_normalization::UNICODE_VERSION, (16, 0, 0));
    assert_eq!(unicode_properties::UNICODE_VERSION, (16, 0, 0));
    let mut hasher = Xxh3::new();
    for character in '\0'..=char::MAX {
        let text = "? a?b?1 ?? 中?".replace('?', character.encode_utf8(&mut [0; 4]));
        hasher.update(join_terms(&text).as_bytes());
        hasher.update(b"\n");
    }
    assert_eq!(hasher.digest(), 17_950_736_867_486_838_880);
}

#[test]
fn a_string_contains_a_query_if_it_has_all_terms() {
    for (query, text, expected) in [
        ("refund ord-88213", "ORD-88213: Refund sent", true),
        ("refund refund", "refund", true),
        ("refund order", "refund refund", false),
        ("fund", "refund", false),
        ("88213", "ORD-88213", true),
        ("ORD-88213", "files/ORD-88213-B.pdf", true),
        ("ORD-88213", "ORD-882134", false),
        ("ORD-88213", "ORD-1 and INV-88213", false),
        ("京都", "東京都に住む", true),
        ("東京", "京の東", false),
    ] {
        let is_contained = TermSet::new(query).is_contained_in(text);
        assert_eq!(is_contained, expected, "{query:?} in {text:?}");
    }
}
