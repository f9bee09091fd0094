"""Fixtures that open the status page in Chromium."""

import pytest
from playwright.sync_api import expect, sync_playwright
from tool_requirements import require_program

TIMEOUT_MS = 60_000


@pytest.fixture(scope="module")
def browser():
    executable_path = require_program("chromium")
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable_path, args=["--disable-gpu", "--disable-quic"])


@pytest.fixture
def page(browser):
    """Fails the test if a script throws, or if the page violates its content security policy."""
    problems = []
    with browser.new_context(ignore_https_errors=True) as context:
        context.set_default_timeout(TIMEOUT_MS)
        page = context.new_page()
        page.on("pageerror", problems.append)
        page.on("console", lambda message: "Content Security Policy" in message.text and problems.append(message.text))
        yield page
    assert not problems


def locate_figure(page, title):
    return page.locator("#figures .card", has_text=title).locator("strong")
