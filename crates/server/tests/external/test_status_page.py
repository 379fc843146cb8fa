"""The status page and the protection against other origins, in headless Chromium.

Set SCREENSHOT_DIRECTORY to keep screenshots.
"""

import json
import os
import re
import shutil
import signal
from pathlib import Path
from urllib.parse import quote

import pytest
import requests
from playwright.sync_api import expect, sync_playwright
from request_ids import create_request_id

ADMIN_KEY = "admin-key-for-the-tests"
READ_KEY = "read-key-for-the-tests"
MARKUP = "<img src=x onerror=alert(1)>"
SETTINGS = {"dimension": 2, "metric": "l2"}

expect.set_options(timeout=30_000)


@pytest.fixture
def page():
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    if not chromium:
        pytest.skip("chromium is not on PATH, and CHROMIUM is not set")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium)
        page = browser.new_page(viewport={"width": 1200, "height": 800})
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        browser.close()
    assert errors == []


def save_screenshot(page, name):
    if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
        page.screenshot(path=Path(directory) / f"{name}.png", full_page=True)


def test_page_shows_replicas_traffic_and_failures(start_cluster, page):
    nodes = start_cluster(6, "--enable-fault-injection")
    url = nodes[0]["url"]
    for name in ["notes", MARKUP]:
        requests.put(f"{url}/v1/collections/{quote(name)}", json=SETTINGS).raise_for_status()

    page.goto(url)
    expect(page.locator("#summary")).to_contain_text("6 of 6 replicas ready")
    expect(page.locator("#zones h3")).to_have_text(["Zone a", "Zone b", "Zone c"])
    expect(page.locator(".leader")).to_have_count(1)
    expect(page.locator("#indexes")).to_contain_text(MARKUP)
    expect(page.locator("img")).to_have_count(0)

    requests.put(f"{nodes[4]['url']}/v1/faults", json={"index_delay_ms": 2000}).raise_for_status()
    os.kill(nodes[5]["pid"], signal.SIGKILL)
    expect(page.locator(".replica.failure")).to_contain_text("r5")
    for number in range(100):
        write = {
            "upserts": [{"id": str(number), "vector": [number, 1]}],
            "request_id": create_request_id(),
        }
        requests.post(f"{url}/v1/collections/notes/write", json=write).raise_for_status()
        search = {"vector": [number, 0], "k": 3}
        requests.post(f"{url}/v1/collections/notes/search", json=search).raise_for_status()
    expect(page.locator("#traffic dd").nth(0)).not_to_have_text("0")
    expect(page.locator("#traffic dd").nth(2)).to_have_text(re.compile(r"[0-9.]+ m?s"))
    expect(page.locator(".replica.warning")).to_contain_text("r4")
    save_screenshot(page, "cluster")
    page.set_viewport_size({"width": 390, "height": 800})
    page.emulate_media(color_scheme="dark")
    assert page.evaluate("document.documentElement.scrollWidth") <= 390
    save_screenshot(page, "narrow")

    os.kill(nodes[0]["pid"], signal.SIGKILL)
    expect(page.get_by_role("alert")).to_contain_text("does not answer")


def test_page_shows_catch_up_progress(start_cluster, page):
    url = start_cluster(1)[0]["url"]
    progress = {"phase": "indexing", "completed": 750, "total": 3000, "remaining_ms": 12_000}
    status = requests.get(f"{url}/v1/status").json() | {"catch_up": progress}
    page.route("**/v1/status?*", lambda route: route.fulfill(json=status))
    page.goto(url)
    expect(page.locator("#catch-up-text")).to_have_text("indexing: 750 of 3,000 rows, 12.0 s left")
    save_screenshot(page, "catch-up")


def test_page_fetches_one_page_of_indexes(start_cluster, page):
    url = start_cluster(1)[0]["url"]
    names = [f"collection-{number:02}" for number in range(60)]
    for name in names:
        requests.put(f"{url}/v1/collections/{name}", json=SETTINGS).raise_for_status()
    paths = set()
    page.on("request", lambda request: paths.add(request.url.removeprefix(url)))
    page.goto(url)
    expect(page.locator("#page-range")).to_have_text("1 to 100 of 120")
    expect(page.locator("#traffic dd").first).to_be_visible()
    for path in list(paths):
        assert names[-1] not in requests.get(url + path).text, path

    page.get_by_role("button", name="Next").click()
    expect(page.locator("#page-range")).to_have_text("101 to 120 of 120")
    expect(page.locator("#indexes")).to_contain_text(names[-1])
    expect(page.get_by_role("button", name="Next")).to_be_disabled()
    save_screenshot(page, "pages")
    for name in names[40:]:
        query = {"request_id": create_request_id()}
        requests.delete(f"{url}/v1/collections/{name}", params=query).raise_for_status()
    expect(page.locator("#indexes tr")).to_have_count(80)
    expect(page.locator("#pages")).to_be_hidden()


def test_page_asks_for_an_api_key(start_cluster, page):
    secrets = {"TIDEGATE_ADMIN_KEY": ADMIN_KEY, "TIDEGATE_READ_KEY": READ_KEY}
    nodes = start_cluster(1, TIDEGATE_CLUSTER_SECRET="secret-for-the-tests", **secrets)
    page.goto(nodes[0]["url"])
    page.get_by_label("API key").fill("not-a-key")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text("refused")
    save_screenshot(page, "api-key")
    page.get_by_label("API key").fill(READ_KEY)
    page.keyboard.press("Enter")
    expect(page.locator("#summary")).to_contain_text("1 of 1 replicas ready")


def test_page_of_another_origin_cannot_write(start_cluster, page):
    url = start_cluster(1)[0]["url"]
    collection_url = f"{url}/v1/collections/notes"
    requests.put(collection_url, json=SETTINGS).raise_for_status()
    # The same node under another name is another origin.
    page.goto(url.replace("127.0.0.1", "localhost") + "/healthz")
    write = {"upserts": [{"id": "a", "vector": [1, 0]}], "request_id": create_request_id()}
    page.evaluate(
        "([url, body]) => fetch(url, {method: 'POST', mode: 'no-cors', body})",
        [f"{collection_url}/write", json.dumps(write)],
    )
    response = requests.post(f"{collection_url}/get", json={"ids": ["a"], "consistency": "strong"})
    assert response.json()["rows"] == []
