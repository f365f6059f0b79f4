"""Sends with the Python client what more.go asks for."""
import collections, concurrent.futures, dataclasses, json, sys, threading, zlib

settings = json.loads(sys.argv[1])
sys.path.insert(0, settings["root"] + "/clients/python/src")
import keelhaul

client = keelhaul.Client(settings["urls"], token=settings.get("token"), ca=settings.get("ca"))
printing = threading.Lock()


def perform(call: dict) -> None:
    try:
        ack = client.actor("cell", call["key"]).send(call["message"], call["body"], id=call["id"], timeout=call["ms"] / 1000)
        a = {"status": 200, **dataclasses.asdict(ack)}
    except keelhaul.Unknown as e:
        a = {"status": 0, "detail": repr(e)}
    except keelhaul.Error as e:
        status = getattr(e, "status", 503)
        a = {"status": 499, "detail": repr(e)} if status == 503 else {"status": status, "code": e.code, "detail": e.detail, "position": getattr(e, "position", 0)}
    except Exception as e:
        a = {"status": -2, "detail": repr(e)}
    with printing:
        print(json.dumps({"seq": call["seq"], **a}), flush=True)


lines = [concurrent.futures.ThreadPoolExecutor(1) for _ in range(48)]
others = concurrent.futures.ThreadPoolExecutor(64)
for line in sys.stdin.buffer:
    call = json.loads(line)
    (lines[zlib.crc32(call["key"].encode()) % 48] if call["ordered"] else others).submit(perform, call)
client.close()
