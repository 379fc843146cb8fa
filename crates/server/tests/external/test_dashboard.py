"""Checks the queries of deploy/grafana-dashboard.json against the /metrics of a running cluster."""

import json
import random
import re
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import promql_parser as promql
import pytest
import requests
from prometheus_client.openmetrics.parser import text_string_to_metric_families
from request_ids import create_request_id

# The labels of one time series, including `__name__` and `__type__`.
Series = dict[str, str]

DASHBOARD = json.loads((Path(__file__).parents[4] / "deploy/grafana-dashboard.json").read_text())
TIMEOUT_SECONDS = 60
DIMENSION = 16


def scrape_series(urls: list[str]) -> list[Series]:
    """Returns the series that Prometheus would store for the targets `urls`."""
    series = []
    for url in urls:
        target_labels = {"job": "tidegate", "instance": url}
        series.append(target_labels | {"__name__": "up", "__type__": "gauge"})
        text = requests.get(f"{url}/metrics", timeout=TIMEOUT_SECONDS).text
        series += [
            target_labels | sample.labels | {"__name__": sample.name, "__type__": family.type}
            for family in text_string_to_metric_families(text)  # type: ignore[no-untyped-call]
            for sample in family.samples
        ]
    return series


def check_expression(expression: promql.Expr, series: list[Series]) -> set[str]:
    """Asserts that `series` has all that `expression` names. Returns the result's label names."""
    match expression:
        case promql.NumberLiteral():
            return set()
        case promql.VectorSelector(name=str(name)):
            matchers = expression.matchers.matchers
            assert all(matcher.op == promql.MatchOp.Equal for matcher in matchers)
            expected = {"__name__": name} | {matcher.name: matcher.value for matcher in matchers}
            assert "job" in expected, f"the selector of {name} includes other scrape jobs"
            matches = [labels for labels in series if expected.items() <= labels.items()]
            assert matches, f"no series matches {expected}"
            return set(matches[0])
        case promql.MatrixSelector():
            counters = [labels for labels in series if labels["__type__"] != "gauge"]
            return check_expression(expression.vector_selector, counters)
        case promql.BinaryExpr(lhs=left, rhs=right):
            return check_expression(left, series) | check_expression(right, series)
        case promql.AggregateExpr(modifier=modifier):
            group_labels = set(modifier.labels if modifier else [])
            assert group_labels <= check_expression(expression.expr, series)
            if expression.param is None:
                return group_labels
            return check_expression(expression.expr, series)  # topk and bottomk keep all labels.
        case promql.Call():
            label_names = check_expression(expression.args[-1], series)
            if expression.func.name == "histogram_quantile":
                assert "le" in label_names
                label_names.remove("le")
            return label_names
    raise NotImplementedError(f"unsupported expression {expression}")


def check_query(query: str, series: list[Series]) -> set[str]:
    query = query.replace("$job", "tidegate").replace("$__rate_interval", "1m")
    return check_expression(promql.parse(query), series)


def generate_series(urls: list[str]) -> list[Series]:
    """Sends requests until the series that need traffic exist, and returns all series."""
    collection_url = f"{urls[-1]}/v1/collections/notes"
    generator = random.Random(0)
    vectors = [[generator.random() for _ in range(DIMENSION)] for _ in range(5000)]
    rows: Any = [{"id": str(index), "vector": vector} for index, vector in enumerate(vectors)]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    with requests.Session() as session:
        assert not session.get(collection_url).ok
        session.put(
            collection_url, json={"dimension": DIMENSION, "metric": "l2"}
        ).raise_for_status()
        write = {"upserts": rows, "request_id": create_request_id()}
        session.post(f"{collection_url}/write", json=write).raise_for_status()
        while True:
            for vector in generator.sample(vectors, 50):
                session.post(f"{collection_url}/search", json={"vector": vector, "k": 10})
            series = scrape_series(urls)
            if any(labels["__name__"] == "tidegate_index_sampled_recall" for labels in series):
                return series
            assert time.monotonic() < deadline, f"no recall sample after {TIMEOUT_SECONDS} s"


def test_queries_match_metrics(start_cluster: Callable[..., list[dict[str, Any]]]) -> None:
    nodes = start_cluster(1, "--shards=1", "--copies=1")
    series = generate_series([node["url"] for node in nodes])
    for panel in DASHBOARD["panels"]:
        for target in [] if panel["type"] == "row" else panel["targets"]:
            legend_labels = set(re.findall(r"{{(\w+)}}", target.get("legendFormat", "")))
            assert legend_labels <= check_query(target["expr"], series), panel["title"]

    variables = {variable["name"]: variable for variable in DASHBOARD["templating"]["list"]}
    [metric_name] = re.findall(r"^label_values\((\w+), job\)$", variables["job"]["query"])
    assert any(labels["__name__"] == metric_name for labels in series)

    for invalid_query in [
        'tidegate_unknown{job="$job"}',
        'tidegate_gate_decisions_total{job="$job",decision="unknown"}',
        'sum by (unknown) (tidegate_ready{job="$job"})',
        'rate(tidegate_ready{job="$job"}[1m])',
    ]:
        with pytest.raises(AssertionError):
            check_query(invalid_query, series)
