"""As much of a client of OVSDB (RFC 7047) as the race needs."""
import asyncio
import hashlib
import itertools
import json
import uuid


def row_id(table, name):
    """Rows get ids that follow from their names, so nobody has to remember them."""
    return str(uuid.UUID(bytes=hashlib.md5(f"{table} {name}".encode()).digest()))


def ref(table, name):
    return ["uuid", row_id(table, name)]


def pairs(values):
    return ["map", list(values.items())]


def insert(table, name, **columns):
    return {"op": "insert", "table": table, "uuid": row_id(table, name), "row": {"name": name, **columns}}


def update(table, name, **columns):
    return {"op": "update", "table": table, "where": [["_uuid", "==", ref(table, name)]], "row": columns}


def mutate(table, name, *mutation):
    return {"op": "mutate", "table": table, "where": [["_uuid", "==", ref(table, name)]], "mutations": [mutation]}


class Connection(asyncio.Protocol):
    def __init__(self, database, on_update=None):
        self.database, self.on_update = database, on_update
        self.ids, self.calls, self.unread = itertools.count(), {}, ""

    def connection_made(self, transport):
        self.transport = transport

    def connection_lost(self, error):
        for call in self.calls.values():
            call.set_exception(ConnectionError(f"{self.database} hung up"))

    def data_received(self, data):
        self.unread += data.decode()
        while self.unread:
            try:
                message, end = json.JSONDecoder().raw_decode(self.unread)
            except json.JSONDecodeError:
                return
            self.unread = self.unread[end:]
            match message.get("method"):
                case "echo":
                    self.send(id=message["id"], result=message["params"], error=None)
                case "update":
                    self.on_update(message["params"][1])
                case None:
                    self.calls.pop(message["id"]).set_result(message)

    def send(self, **message):
        self.transport.write(json.dumps(message).encode())

    async def call(self, method, *params):
        number = next(self.ids)
        answered = self.calls[number] = asyncio.Future()
        self.send(id=number, method=method, params=[self.database, *params])
        answer = await answered
        if answer.get("error"):
            raise RuntimeError(answer["error"])
        return answer["result"]

    async def transact(self, operations):
        for result in await self.call("transact", *operations):
            if result and "error" in result:
                raise RuntimeError(result)
