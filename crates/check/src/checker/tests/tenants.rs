//! Two tenants with equal ids.

use super::*;
use crate::tenants::TENANTS;

const OWN_TENANT: u8 = TENANTS.start;
const OTHER_TENANT: u8 = TENANTS.start + 1;
/// The other tenant's row 0 has this version, from the timestamp [`OTHER_WRITTEN`].
const OTHER_VERSION: Version = 500;
const OTHER_WRITTEN: Timestamp = 50;

/// Checks the base scenario in one tenant, after which the other upserts row 0 and deletes row 2.
#[track_caller]
fn assert_tenant_violations(
    expected: &[Promise],
    extend: impl FnOnce(&mut Scenario) -> &mut Operation,
    tenant: u8,
) {
    let mut scenario = Scenario::new();
    (scenario.0.operations.iter_mut()).for_each(|operation| operation.collection = OWN_TENANT);
    let upsert = upsert_rows(&[(0, OTHER_VERSION)]);
    scenario.add_write(5, upsert, Ok(OTHER_WRITTEN)).collection = OTHER_TENANT;
    scenario.add_write(6, delete_row(2), Ok(60)).collection = OTHER_TENANT;
    extend(&mut scenario).collection = tenant;
    scenario.assert_violations(expected);
}

#[test]
fn each_tenant_gets_only_its_own_version_of_an_id() {
    let (own_row, other_row) = (
        Some((100, OVERWRITTEN)),
        Some((OTHER_VERSION, OTHER_WRITTEN)),
    );
    for (tenant, key, row, expected) in [
        (OWN_TENANT, 0, own_row, &[][..]),
        (OTHER_TENANT, 0, other_row, &[]),
        (OTHER_TENANT, 3, None, &[]),
        (OWN_TENANT, 0, other_row, &[Promise::Snapshot]),
        (OTHER_TENANT, 3, Some((3, LOADED)), &[Promise::Snapshot]),
        // The other tenant's delete has taken this row.
        (OWN_TENANT, 2, None, &[Promise::Snapshot]),
    ] {
        assert_tenant_violations(expected, |scenario| scenario.add_get(key, 70, row), tenant);
    }
}

#[test]
fn a_hit_or_a_count_that_includes_another_tenant_is_rejected() {
    let hits = &rank_rows(5, 70)[..1];
    for (tenant, expected) in [(OWN_TENANT, &[][..]), (OTHER_TENANT, &[Promise::Snapshot])] {
        let search = build_search(5, 1);
        assert_tenant_violations(
            expected,
            |scenario| scenario.add_search(search, 70, hits),
            tenant,
        );
    }
    for (count, expected) in [(1, &[][..]), (ROW_COUNT, &[Promise::Snapshot])] {
        let body = AnswerBody::Count(count);
        assert_tenant_violations(
            expected,
            |scenario| scenario.add_read(Query::Count(None), 70, body),
            OTHER_TENANT,
        );
    }
}
