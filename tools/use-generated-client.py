"""Uses a cluster only through the client that test-generated-client has made."""
import json
import sys
import time
from pathlib import Path
from typing import Any, Callable

import insitu_client as insitu

RULE = """CREATE RULE talk ON calls PARTITION BY caller WITHIN 1 HOUR WHERE premium
HAVING SUM(duration) > 100 WITH PROBABILITY >= 0.8 THEN ADD KEY TO LIST barred FOR 1 DAY"""
MANIFEST = json.loads(Path(sys.argv[1]).read_text())


def client(site: str | None) -> insitu.ApiClient:
    url = next(node["url"] for node in MANIFEST["nodes"] if node.get("site") == site)
    return insitu.ApiClient(insitu.Configuration(host=url, access_token=MANIFEST["token"]))


def eventually(ask: Callable[[], Any]) -> Any:
    """The first answer that is neither empty nor a refusal which may pass."""
    until = time.monotonic() + 120
    while time.monotonic() < until:
        try:
            if answer := ask():
                return answer
        except insitu.ApiException as refusal:
            if refusal.status not in (404, 429, 503):
                raise
        time.sleep(0.2)
    raise TimeoutError


site, coordinator = insitu.SiteApi(client("s0")), insitu.CoordinatorApi(client(None))

assert eventually(lambda: coordinator.put_rule("talk", RULE, idempotency_key="rule")).name == "talk"
eventually(lambda: coordinator.get_rule("talk").status == "live")
calls = [{"caller": "+385", "duration": 60, "premium": 0.95}, {"caller": "+386", "duration": 5, "premium": 0.1}]
for key in "first", "second":
    assert eventually(lambda: site.post_events("calls", calls, idempotency_key=key)).count == 2
    time.sleep(0.01)

(alert,) = eventually(lambda: coordinator.read_alerts(var_from=0, wait=1000).records)
assert (alert.rule, alert.key, round(alert.probability, 4), alert.action.acted) == ("talk", "+385", 0.9025, True), alert
assert [event.additional_properties["duration"] for event in alert.events] == [60, 60], alert
assert eventually(lambda: site.get_entry("barred", "+3851", prefix=True)).entry == "+385"
assert coordinator.change_list("barred", insitu.ChangeListRequest(remove=["+385"])).size == 0
webhook = insitu.ConnectorSettings(type="webhook", url=MANIFEST["nodes"][0]["url"] + "/in", token="secret", rules=["talk"])
assert coordinator.put_connector("desk", webhook).settings.token == "(hidden)"

# The client checks each answer against its schema.
assert len(site.read_events("calls").events) == 4
for ask in (
    "list_streams list_rules list_lists list_tables list_keys list_cases list_pending list_nodes list_tokens list_connectors "
    "search_alerts count_alerts get_precision get_overview get_costs get_caller get_standby get_upgrade read_audit"
).split():
    eventually(getattr(coordinator, ask))
eventually(lambda: coordinator.get_alert(alert.offset))
eventually(lambda: coordinator.get_alert_rise(alert.offset))
eventually(lambda: coordinator.get_verdict("talk", "+385"))
eventually(lambda: coordinator.get_rule_history("talk"))
eventually(lambda: coordinator.explain_rule(RULE))
print("The generated client works")
