"""Makes the calls with the Python client of OpenAPI Generator. Its from_dict fills in a null for all that may be one."""
import inspect
import json
import os
import re
import typing

import openapi_client
from pydantic import BaseModel

client = openapi_client.ApiClient(openapi_client.Configuration(host=os.environ["API"], access_token=os.environ["TOKEN"]))
apis = [openapi_client.TenantsApi(client), openapi_client.OperatorsApi(client)]


def model_in(annotation):
    if inspect.isclass(annotation) and issubclass(annotation, BaseModel):
        return annotation
    return next(filter(None, map(model_in, typing.get_args(annotation))), None)


def make(call, last):
    name = re.sub("[A-Z]", lambda letter: "_" + letter[0].lower(), call["id"]) + "_with_http_info"
    method = next(getattr(api, name) for api in apis if hasattr(api, name))
    parameters = inspect.signature(method).parameters
    given = {key if key in parameters else "var_" + key: last[value[1:]] if str(value).startswith("$") else value
             for key, value in (call["path"] | call["query"]).items()}
    for key, parameter in parameters.items():
        if model := model_in(parameter.annotation):
            given[key] = model.from_dict(call["body"])
    try:
        answer = method(**given)
    except openapi_client.ApiException as refused:
        return refused.status, refused.data.to_dict()
    return answer.status_code, json.loads(answer.raw_data) if call["id"] != "getBackup" else None


with open("calls.json") as file:
    calls = json.load(file)
last = None
for call in calls:
    status, last = make(call, last)
    assert status == call["status"], (call, last)
    for field, value in call["has"].items():
        assert last.get(field) == value, (call, last)
print(f"Python: {len(calls)} calls")
